#!/usr/bin/env python3
"""A command ends with a documented exit status, and never panics.

Steps: run every command with a standard output that cannot be written: a pipe whose reader has gone
(as after `| head -1`, or a dropped ssh), and then /dev/full. Then run some with such a standard error.
Expected: exit 0, 1 or 3, and no panic.
Got: many abort with SIGABRT, some after they have changed files or the cluster.
CONTROL=1 sends the output to /dev/null.
"""

import glob
import signal

from lib import *

NODE = ("--node", f"http://127.0.0.1:{API}")
tried, aborted = set(), {}


def sink(kind):
    if CONTROL or kind == "full":
        return os.open("/dev/null" if CONTROL else "/dev/full", os.O_WRONLY)
    reader, writer = os.pipe()
    os.close(reader)
    return writer


def files():
    paths = [path for path in glob.glob("w/**", recursive=True) if os.path.isfile(path)]
    return {path: open(path, "rb").read() for path in paths}


def attempt(name, *args, stream="stdout", stop_after=None, text=""):
    before, output = files(), sink(kind)
    streams = {"stdout": sp.DEVNULL, "stderr": sp.PIPE, stream: output}
    child = spawn([PROGRAM, *args], stdin=sp.PIPE, text=True, **streams)
    os.close(output)
    if stop_after and not until(lambda: child.poll() is not None, stop_after):
        child.send_signal(signal.SIGTERM)
    said = child.communicate(text, timeout=60)[1] or ""
    need(child.returncode != 2, f"{name}: {said}")
    tried.add(name)
    changed = files() != before
    print(
        f"{kind}, {name}: exit {child.returncode}" + ", files changed" * changed,
        said.strip()[:160].replace("\n", " "),
    )
    if child.returncode not in (0, 1, 3, -signal.SIGPIPE) or "panicked" in said:
        aborted[name] = aborted.get(name) or changed


def operator(name):
    """Flags for a new copy of the operator's files."""
    sh(f"mkdir w/{name} && cp c/roster.toml c/operator.key w/{name}/")
    return "--roster", f"w/{name}/roster.toml"


for kind in ("pipe", "full"):
    sh("rm -rf w && mkdir -p w/keys")
    cluster = Cluster(5).up()
    need(put(0, b"value")[0] == 200, "an update failed")
    sh(f"{PROGRAM} scan --proof {' '.join(NODE)} >w/view.json")
    must("keygen", "--dir", "w/site")
    sh(
        'cp w/site/public.key w/keys/a.test.key && printf "host,owner\\na.test,x\\n" >w/hosts.csv'
    )
    hosts, key = ("--hosts", "w/hosts.csv"), ("--key", "w/site/public.key")
    must("bench", *NODE, "--duration", 1, "--warmup", 0, "--out", "w/recording")

    attempt("--help", "--help")
    attempt("--version", "--version")
    attempt("completions", "completions", "bash")
    attempt("keygen", "keygen", "--dir", "w/keygen")
    attempt("init", "init", "--nodes", 4, "--dir", "w/init")
    attempt("init --hosts", "init", *hosts, "--dir", "w/fleet")
    attempt(
        "up",
        "up",
        "--nodes",
        4,
        "--dir",
        "w/up",
        "--api-port",
        API + 100,
        "--peer-port",
        PEER + 100,
        stop_after=3,
    )
    attempt("update", "update", *NODE, "x")
    attempt("update --scan", "update", "--scan", *NODE, "x")
    attempt("update --lines", "update", "--lines", *NODE, text="x\n")
    attempt("scan", "scan", *NODE)
    attempt("watch", "watch", "--count", 1, *NODE)
    attempt("status", "status", *NODE)
    attempt("verify", "verify", "w/view.json", "--roster", "c/roster.toml")
    attempt("bench", "bench", *NODE, "--duration", 1, "--warmup", 0)
    attempt("check", "check", "w/recording")
    attempt("roster", "roster", *hosts, "--keys", "w/keys", "--out", "w/roster.toml")
    attempt("roster show", "roster", "show", "--roster", "c/roster.toml")
    attempt("roster salvage", "roster", "salvage", *NODE)
    attempt(
        "roster add",
        "roster",
        "add",
        *key,
        "--address",
        "127.0.0.1:22099",
        *operator("add"),
    )
    attempt("roster retire", "roster", "retire", 4, *operator("retire"))
    attempt("roster rekey", "roster", "rekey", 4, *key, *operator("rekey"))
    attempt("roster move", "roster", "move", 4, "--region", "far", *operator("move"))
    attempt(
        "roster operator",
        "roster",
        "operator",
        "--new-key",
        "w/new.key",
        *operator("operator"),
    )
    attempt("roster restart", "roster", "restart", "--empty", *operator("restart"))
    flags = operator("withdraw")
    must("roster", "retire", 4, *flags)
    attempt("roster withdraw", "roster", "withdraw", *flags, *NODE)
    must("roster", "restart", "--empty", *operator("begin"))
    sh("cp -r c/node-1 w/node && cp --remove-destination w/begin/roster.toml w/node/")
    attempt("roster begin", "roster", "begin", "--dir", "w/node")
    flags = operator("submit")
    must("roster", "move", 4, "--region", "far", *flags)
    must("roster", "move", 3, "--region", "far", *flags)
    attempt("roster submit", "roster", "submit", *flags, *NODE)
    print("  of 2 changes, the roster in force is", status(0)["roster"])

    attempt(
        "a failed scan (stderr)",
        "scan",
        "--node",
        f"http://127.0.0.1:{API + 99}",
        stream="stderr",
    )
    attempt(
        "init --hosts (stderr)", "init", *hosts, "--dir", "w/noted", stream="stderr"
    )
    cluster.kill(1, 2, 3, 4)
    attempt(
        "a timed-out update (stderr)",
        "update",
        *NODE,
        "--timeout-ms",
        300,
        "x",
        stream="stderr",
    )
    attempt(
        "node (stderr)", "node", "--dir", "c/node-1", stream="stderr", stop_after=1.5
    )
    cluster.kill()

verdict(
    aborted,
    f"{len(aborted)} of {len(tried)} commands aborted, {sum(aborted.values())} after changing files"
    + ": " * bool(aborted)
    + ", ".join(aborted),
)
