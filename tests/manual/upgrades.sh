# A second fleet, from the archive: it begins on 0.3.0, and goes to this release, the next one and back.
unset STILLFRAME_{NODE,TOKEN_FILE,CA_FILE}
cd ~/sequel
printf 'site-%s.example.net\n' {41..44} >sites
cp sites hosts.csv
runs() { on "$1" stillframe --version | grep -F "$("$2" --version)" && on "$1" stillframe scan --slot 0 | grep kept; }
all_run() { for n in {41..44}; do soon runs "site-$n" "$1"; done; }

# Puts ./stillframe and the folders in fleet/ on the sites, and starts them.
set_up() {
    for n in {41..44}; do
        tar -C "fleet/node-$((n - 41))" -c . | ssh "site-$n.example.net" sudo -u stillframe tar -C $home -x
        on "site-$n" "sudo -u stillframe stillframe first-start --dir $home && sudo systemctl enable --now stillframe"
    done
    rm -r fleet/node-*
    soon on site-41 stillframe update kept
}

cp /usr/bin/stillframe .
for site in $(<sites); do
    scp -qr stillframe old deploy "$site":
    text_of docs/operations.md postinst | ssh "$site" bash -eux
    # A site that dates from 0.3.0 has no token.
    ssh "$site" sudo rm /etc/stillframe/token.env
    # What stands in for systemd here keeps no status text, which the script reads by default.
    ssh "$site" sudo sh <<'END'
echo 'READY=curl -sf http://127.0.0.1:7400/readyz' >/etc/upgrade
echo 'Defaults env_file=/etc/upgrade' >/etc/sudoers.d/upgrade
END
done
block docs/operations.md 'init --hosts'
set_up

for n in {41..44}; do
    on "site-$n" "sudo systemctl stop stillframe && sudo find $home -mindepth 1 -delete && sudo install old /usr/local/bin/stillframe"
done
rm -r fleet
./old init --hosts hosts.csv --dir fleet
set_up

block docs/upgrades.md 'upgrade stage ./stillframe'
block docs/upgrades.md 'upgrade arm'
block docs/upgrades.md 'upgrade cancel'
all_run ./old
eval "$(text_of docs/upgrades.md 'upgrade arm' | sed 's/10 minutes/20 seconds/')"
all_run /usr/bin/stillframe

cp next stillframe
block docs/upgrades.md 'upgrade stage ./stillframe'
block docs/upgrades.md 'upgrade now || exit'
all_run ./next
ssh -fN -L 7400:127.0.0.1:7400 site-41.example.net
(cd fleet && eval "$(text_of docs/upgrades.md 'roster version' | sed 's/version 9/version 10/')")
all_run ./next
(cd fleet && stillframe roster version 9)
release=$(/usr/bin/stillframe --version | awk '{ print $2; exit }')
for site in $(<sites); do text_of docs/upgrades.md 'upgrade stage 0.4.1' | sed "s/0\.4\.1/$release/" | ssh "$site" bash -eux; done
all_run /usr/bin/stillframe

(cd && install_at site-44.example.net)
on site-44 'sudo rm /usr/local/bin/stillframe /etc/systemd/system/stillframe.service &&
    sudo systemctl disable stillframe && sudo systemctl enable stillframe && sudo systemctl restart stillframe'
soon at site-44 scan --slot 0 | grep kept
