# Changes of the roster. Site N has slot N-1.
home=/var/lib/stillframe first_free=$((period + 200))
on() { ssh -n "$1.example.net" "${@:2}"; }
keygen_at() { install_at "$1.example.net" && on "$1" sudo -u stillframe stillframe keygen --dir $home; }
give_roster() { scp -q roster.toml "$1.example.net":/tmp/ && on "$1" sudo install -m 644 /tmp/roster.toml "${2:-$home}"; }
start() { give_roster "$1" && on "$1" sudo systemctl restart stillframe && soon at "$1" update "$1"; }
claim() { at "$1" reserve --pool line --period "$2" --amount "$3"; }

stillframe roster show
block docs/roster.md 'roster apply'
keygen_at weir
on weir sudo cat $home/public.key >weir.key
block docs/roster.md 'roster add'
start weir

stillframe roster retire 17 --free-from line=$first_free --dry-run
block docs/roster.md 'roster retire'
on site-18 sudo systemctl stop stillframe

soon at site-19 update before
text_of docs/roster.md stillframe.new | ssh site-19.example.net bash -eux
on site-19 sudo cat $home.new/public.key >new.pub
block docs/roster.md 'roster rekey'
on site-19 sudo systemctl stop stillframe
give_roster site-19 $home.new
on site-19 "sudo cp -p $home/node.toml $home.new && sudo mv $home $home.old && sudo mv $home.new $home && sudo systemctl start stillframe"
soon at site-19 status
[[ $(at site-19 scan --slot 18) == before ]]
exits 4 claim site-19 $((period - 1)) 1
claim site-19 $first_free 600
claim site-21 $first_free 400
exits 4 claim site-22 $first_free 1

block docs/roster.md 'roster move'
on site-20 sudo systemctl stop stillframe
install_at mill.example.net
on site-20 sudo tar -C $home -c . | ssh mill.example.net sudo tar -C $home -x
start mill

block docs/roster.md 'roster operator'
stillframe roster set poll_gap_ms=30
block docs/roster.md 'roster withdraw'
block docs/configuration.md 'roster set'
block docs/reservations.md 'roster pool'
block docs/reservations.md --calendar
stillframe roster pool line --periods 400
# Until its period is named, a retired site counts in full.
stillframe roster retire 35 && stillframe roster submit
on site-36 sudo systemctl stop stillframe
at site-5 free --pool line --period 9000000 --json | grep -F '"free":400,'
first_free=$((first_free + 400))
block docs/reservations.md 'roster settle'
at site-5 free --pool line --period 9000000 --json | grep -F '"free":1000,'

mkdir light-keys
keygen_at site-39 && on site-39 sudo cat $home/public.key >light-keys/home.key
keygen_at site-40 && on site-40 sudo cat $home/public.key >control-room.key
block docs/guests.md 'roster admit'
printf '%s\n' host,name,feeder 'home,Mill Lane 4,7' >homes.csv
printf '%s\n' slot,region 37,north >changes.csv
block docs/roster.md 'roster label'
start site-39
give_roster site-40 && on site-40 sudo systemctl start stillframe
soon at site-40 scan --slot 37 | grep site-39
stillframe roster limit 37 --value-bytes 2048 --gap-ms 100 --total-bytes-per-second 2000000
stillframe roster demote 34
stillframe roster submit
start site-35
