# The pages whose commands use a cluster on one machine.
manual=$1
source "$manual/tests/manual/blocks.sh"
ip link set lo up
cp -r "$manual"/{python,examples} .
value() { stillframe scan --slot "$1" | grep -F "$2"; }
stop() { kill "$1" && wait "$1"; }

# Like `block`, but `up` gets a terminal of its own. The program is installed already.
in_two_terminals() {
    local line
    while read -r -u 3 line; do
        case $line in
        cargo*) ;;
        'stillframe up'*)
            eval "exec $line" &
            up=$!
            for port in $(seq 7400 "${last_port:-7406}"); do soon stillframe status --node "http://127.0.0.1:$port"; done
            ;;
        *) eval "$line" ;;
        esac
    done 3< <(text_of "$@")
}
curl() { command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }

in_two_terminals README.md 'stillframe up'
value 0 0.82
# The API's page begins with a free line.
stop $up && rm -r stillframe-cluster
stillframe up --pool line=1000 --pool feeder=1000 --rating 600 &
up=$!
for port in 740{0..3}; do soon stillframe status --node "http://127.0.0.1:$port"; done
cp stillframe-cluster/roster.toml .

for words in /v1/slot /v1/scan /v1/ticket; do block docs/api.md $words; done
block docs/totals.md 'curl -X PUT' | grep -F '"total":412.5,'
block docs/api.md /v1/bids | grep -F '"free":[700,700,750]'
block docs/api.md /v1/reserve | grep -F '"limit":1000,"free":750,"available":600'
block docs/reservations.md grant.json
block docs/cli.md verify

# A person ends `tail -F` and `watch` with Ctrl-C.
head -c 999 /dev/urandom >reading.bin
printf '%s\n' first last >readings.log
eval "$(text_of docs/cli.md 'update --lines' | sed -E 's/^(tail -F|stillframe watch)/exits 124 timeout -s INT 3 &/')"
[[ $(<value.bin) == last ]]
for command in $(stillframe --help | sed -nE '/^  help/d; s/^  ([a-z-]+)  .*/\1/p'); do stillframe "$command" --help >/dev/null; done
stillframe roster set --help | grep poll_gap_ms
stillframe --version | grep 'wire version'

mosquitto &
eval "exec $(text_of docs/mqtt.md 'stillframe mqtt')" &
soon mosquitto_pub -r -t site/battery -m '{"charge": 0.7}'
soon value 0 site/battery
kill $!

pip install ./python
text_of docs/clients.md 'import stillframe' | python | grep -F 0.82
python -c 'import stillframe; help(stillframe.AsyncClient)' | grep update_then_scan
python <<END
import stillframe
from collections import Counter
node, tomorrow, first, forecast = stillframe.Client(), 300, 400, range(96)
$(text_of docs/reservations.md answer.short)
$(text_of docs/reservations.md 'def sell')
assert answer and sell(first, 250) and not sell(first, 151)
close(first)
assert node.pool("line", first, 2).free == [750, 600] and not sell(first, 1)
END
stop $up

in_two_terminals docs/guests.md 'stillframe up'
value 4 0.82
stop $up

last_port=7411 in_two_terminals docs/followers.md 'stillframe up'
value 4 0.82
stop $up

for kind in voter light observer; do echo $kind.example.net >$kind.csv; done
stillframe init --hosts voter.csv --light-hosts light.csv --observer-hosts observer.csv --dir listed
stillframe init --nodes 1 --dir alone
STILLFRAME_SET=tuning.wave_bytes_per_second=4000000,peers.listen=127.0.0.1:11401 \
    stillframe node --dir alone/node-0 --set api.listen=127.0.0.1:7500 --log-level debug &
soon stillframe status --node http://127.0.0.1:7500
stop $!

[[ ! -e /tmp/market ]]
trap 'rm -rf /tmp/market' EXIT
block docs/reservations.md dispatcher.py
exits 1 python examples/dispatcher.py --naive http://127.0.0.1:740{0,1,2,3}
stop $!
