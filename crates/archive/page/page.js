// Plots a total over time, and shows the view under a slider. What sites have written reaches the page only as text.

const POINTS = 300;
const ROWS_MAX = 200;
const VALUE_CHARACTERS_MAX = 300;
const FIELDS_MAX = 200;
const STATUS_MS = 2000;
const [WIDTH, HEIGHT] = [1000, 200];

const $ = (id) => document.getElementById(id);
const iso = (ms) => new Date(ms).toISOString();
let token = null;
let status = null;
/** What the plot and the slider are for. */
let question = null;
/** The time of the view that is shown. */
let seenAt = null;
let plotting = new AbortController();
let isShowing = false;

async function get(path, query = {}, signal) {
  const given = Object.entries(query).filter(([, value]) => value !== "");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const answer = await fetch(`${path}?${new URLSearchParams(given)}`, { headers, signal });
  if (answer.ok) return answer;
  throw Object.assign(new Error((await answer.json()).message), { status: answer.status });
}

async function* rowsOf(answer) {
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", part; !(part = await reader.read()).done; ) {
    const lines = (rest + part.value).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const xOf = (ms) => (WIDTH * (Math.min(Math.max(ms, question.from), question.until) - question.from)) / (question.until - question.from);

/** Each run of points is one line, and a gap lies between two runs. */
function drawPlot(runs, gaps) {
  const totals = runs.flat().map(([, total]) => total);
  const [low, high] = [Math.min(...totals), Math.max(...totals)];
  const yOf = (total) => (high > low ? HEIGHT * (0.95 - (0.9 * (total - low)) / (high - low)) : HEIGHT / 2);
  // A total holds until the next, so the line has steps.
  const path = (run) => run.map(([ms, total], at) => (at ? `H${xOf(ms)}V${yOf(total)}` : `M${xOf(ms)} ${yOf(total)}h0`)).join("");
  $("line").setAttribute("d", runs.map(path).join(""));
  $("gaps").replaceChildren(...gaps.map(({ from, until }) => {
    const [left, right] = [xOf(Date.parse(from)), xOf(until ? Date.parse(until) : Infinity)];
    const box = document.createElementNS($("plot").namespaceURI, "rect");
    Object.entries({ x: left, width: right - left, height: HEIGHT }).forEach((it) => box.setAttribute(...it));
    return box;
  }));
  $("range").textContent = totals.length ? `Between ${low} and ${high}` : "";
}

async function plot() {
  plotting.abort();
  const { signal } = (plotting = new AbortController());
  const { field, slots, from, until } = question;
  const [runs, gaps] = [[[]], []];
  drawPlot(runs, status.gaps.filter((gap) => Date.parse(gap.from) < until && !(Date.parse(gap.until) < from)));
  if (!field) return void ($("range").textContent = "Name a field of the sites' JSON values to plot its total.");
  const holdUntil = (ms) => runs.at(-1).push(...runs.at(-1).slice(-1).map(([, total]) => [ms, total]));
  try {
    const span = { from: iso(from), until: iso(until), step_ms: Math.floor((until - from) / POINTS) };
    for await (const row of rowsOf(await get("/v1/totals", { field, slots, ...span }, signal))) {
      if (row.gap) {
        holdUntil(Date.parse(row.gap.from));
        gaps.push(row.gap);
      }
      // A total of no slots is no figure.
      if (row.counted) runs.at(-1).push([Date.parse(row.seen_at), row.total]);
      else runs.push([]);
      drawPlot(runs, gaps);
    }
    holdUntil(until);
    drawPlot(runs, gaps);
    $("range").textContent ||= "No slot has a number at that field.";
  } catch (error) {
    if (!signal.aborted) $("range").textContent = `The plot is incomplete: ${error.message}`;
  }
}

/** Spells out what could hide or reorder other text. */
function textOf(base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  return new TextDecoder().decode(bytes).trimEnd().replace(/\p{C}/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);
}

/** The JSON pointers to the numbers in `value`. */
function fieldsIn(value, pointer = "") {
  if (typeof value === "number") return [pointer];
  const members = typeof value === "object" && pointer.length < 200 ? Object.entries(value ?? {}) : [];
  return members.flatMap(([key, member]) => fieldsIn(member, `${pointer}/${key.replaceAll("~", "~0").replaceAll("/", "~1")}`));
}

function suggestFields(texts) {
  const fields = texts.flatMap((text) => {
    try {
      return fieldsIn(JSON.parse(text));
    } catch {
      return [];
    }
  });
  $("fields").replaceChildren(...[...new Set(fields)].slice(0, FIELDS_MAX).map((value) => element("option", { value })));
}

function drawView(view) {
  const shown = view.slots.slice(0, ROWS_MAX);
  const texts = shown.map((slot) => textOf(slot.value ?? ""));
  $("rows").replaceChildren(...shown.map((slot, at) => {
    const marks = ["equivocated", "void", "lost", "retired"].filter((mark) => slot[mark] || view[mark]?.includes(slot.slot));
    const cells = [slot.slot, slot.seq, marks.join(", "), texts[at].slice(0, VALUE_CHARACTERS_MAX)];
    return element("tr", {}, ...cells.map((textContent) => element("td", { textContent })));
  }));
  const more = view.slots.length - shown.length;
  $("more").textContent = more ? `${more} more slots are not shown. Choose slots to see them.` : "";
  suggestFields(texts);
}

async function showAt(at, { field, slots }) {
  const answer = await get("/v1/scan", { at, slots });
  const [view, gap] = [await answer.json(), JSON.parse(answer.headers.get("Stillframe-Gap"))];
  const time = answer.headers.get("Stillframe-Seen-At");
  const sum = field && (await (await get("/v1/totals", { field, slots, from: time, until: time })).json());
  seenAt = time;
  $("total").textContent = sum.counted ? sum.total : "";
  $("moment").textContent = `${sum.counted ? `from ${sum.counted} slots, in round` : "Round"} ${view.round}, seen at ${time}`;
  $("doubt").textContent = gap ? `${at} is in a gap (${gap.cause}). This view is from before it, so the fleet may have looked different.` : "";
  drawView(view);
}

/** One request at a time, and then the next for wherever the slider has got to. */
async function show() {
  $("needle").setAttribute("transform", `translate(${xOf($("time").valueAsNumber)})`);
  $("time").ariaValueText = iso($("time").valueAsNumber);
  if (isShowing) return;
  const [time, asked] = [$("time").valueAsNumber, question];
  isShowing = true;
  await showAt(iso(time), asked).catch((error) => {
    [seenAt, $("total").textContent, $("moment").textContent, $("doubt").textContent] = [null, "", "", error.message];
    drawView({ slots: [] });
  });
  isShowing = false;
  if (time !== $("time").valueAsNumber || asked !== question) show();
}

/** A browser would read a time with no zone as local, where all that is shown is UTC. */
function timeIn(id, otherwise) {
  const text = $(id).value.trim();
  const ms = !text ? otherwise : /:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$/i.test(text) ? Date.parse(text) : NaN;
  if (Number.isNaN(ms)) throw new Error(`Write "${id}" with its zone, as in ${iso(otherwise)}`);
  return ms;
}

async function ask() {
  try {
    await poll();
    const first = Date.parse(status.first.seen_at);
    const last = Date.parse(status.last.seen_at);
    const from = Math.max(first, timeIn("from", first));
    const until = Math.max(from + 1, timeIn("until", last));
    question = { field: $("field").value.trim(), slots: $("slots").value.trim(), from, until };
  } catch (error) {
    return void ($("range").textContent = error.message);
  }
  const wasAtEnd = $("time").max === "" || $("time").value === $("time").max;
  Object.assign($("time"), { min: question.from, max: question.until });
  if (wasAtEnd) $("time").value = question.until;
  [$("start").textContent, $("end").textContent] = [iso(question.from), iso(question.until)];
  await Promise.all([plot(), show()]);
}

function drawState(state, tone, summary) {
  [$("state").textContent, document.body.dataset.tone, $("summary").textContent] = [state, tone, summary];
}

async function poll() {
  status = await (await get("/v1/status")).json();
  const { recording, warnings, views } = status;
  const tone = !recording ? "bad" : warnings.length ? "warn" : "good";
  drawState(recording ? "Recording" : "Not recording", tone, [`It has ${views.toLocaleString("en")} views.`, ...warnings].join(" "));
}

async function refresh() {
  try {
    await poll();
    $("login").hidden = true;
    document.querySelector("main").hidden = !status.first;
    if (status.first && !question) await ask();
  } catch (error) {
    $("login").hidden = error.status !== 401;
    if (error.status === 401) drawState("Locked", "warn", token ? "That token is wrong." : "");
    else drawState("No answer", "bad", error.message);
  }
}

async function save() {
  const [at, answer] = [seenAt, await get("/v1/scan", { at: seenAt, slots: question.slots, proof: true })];
  const href = URL.createObjectURL(await answer.blob());
  element("a", { href, download: `view-${at.replaceAll(":", "")}.json` }).click();
  URL.revokeObjectURL(href);
}

function onSubmit(id, act) {
  $(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

onSubmit("question", ask);
onSubmit("save", () => seenAt && save().catch((error) => ($("doubt").textContent = error.message)));
onSubmit("login", () => {
  token = $("token").value.trim();
  refresh();
});
$("time").addEventListener("input", () => question && show());
for (; ; await new Promise((resolve) => setTimeout(resolve, STATUS_MS))) await refresh();
