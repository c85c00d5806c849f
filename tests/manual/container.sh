# The Containerfile's own command lines, on a fresh system with no container engine. This is a fleet of one.
line() { sed -n "s/^$1 //p" deploy/Containerfile | tr -d '][",'; }
run="sudo -u $(line USER) $(line ENTRYPOINT)"
line RUN | ssh site-45.example.net sudo sh -ex
scp -q /usr/bin/stillframe site-45.example.net:
on site-45 "sudo cp $(line COPY) && $run keygen --dir $home"
mkdir keys
on site-45 sudo cat $home/public.key >keys/site-45.example.net.key
echo site-45.example.net >hosts.csv
stillframe roster --hosts hosts.csv --keys keys
give_roster site-45
on site-45 "$run first-start --dir $home"
on site-45 "$run $(line CMD)" &
soon on site-45 stillframe update contained
