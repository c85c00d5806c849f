# Goes on in the shell in which the tutorial has ended.
manual=/usr/share/doc/stillframe
for part in blocks roster recovery upgrades container benchmark; do source ~/sequel/$part.sh; done
