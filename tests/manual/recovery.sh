# The runbook, and a restart after a disaster.

# Site 1 is also called quay, and gets a certificate with both names.
on site-1 "sudo -u stillframe openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout $home/api.key \
    -out $home/api.crt -subj /CN=quay -addext subjectAltName=DNS:quay.example.net,DNS:site-1.example.net -extensions usr_cert"
on site-1 sudo systemctl reload stillframe
on site-1 sudo cat $home/api.crt | tee api.crt >>fleet.crt
soon stillframe status --node https://quay.example.net:7400

on site-5 "sudo systemctl stop stillframe && sudo -u stillframe sh -c 'cd $home && mv data old && cp -a old data && rm -r old'"
text_of docs/runbook.md trust-copy | ssh site-5.example.net bash -eux
soon at site-5 status
on site-6 "sudo systemctl stop stillframe && sudo rm -r $home/data && sudo systemctl start stillframe"
soon at site-6 status

at site-5 update survivor
for n in {21..34}; do on "site-$n" sudo systemctl stop stillframe; done
for n in {21..34}; do on "site-$n" "sudo rm -r $home/data && sudo systemctl start stillframe"; done
exits 1 at site-5 scan
block docs/roster.md 'roster salvage'
at mill roster salvage >mill.json
# This is past the period from which `settle` has freed the retired site's rating.
first_free=$((period + 1000000))
block docs/roster.md 'roster restart'
for site in site-{{1..17},19,{21..34}} weir mill; do
    scp -q roster.toml quay.json "$site.example.net":/tmp/
    text_of docs/roster.md 'roster begin' | ssh "$site.example.net" bash -eux
done
for site in site-{5,6,21,35,39,40}; do soon at $site scan --slot 4 | grep survivor; done
stillframe roster submit
at site-21 scan --json | grep -o '"restarted":[0-9]*'
exits 4 claim site-5 $((first_free - 1)) 1
claim site-5 $first_free 600
claim site-21 $first_free 400
exits 4 claim site-6 $first_free 1
