# Finds blocks in the pages under $manual.

# text_of PAGE WORDS prints the page's first block that has these words.
text_of() {
    awk -v page="$1" -v words="$2" '
        /^ *```./ { start = NR; indent = index($0, "`"); text = ""; next }
        /^ *```$/ && index(text, words) { printf "%s", text; print "Ran " page ":" start >"/dev/stderr"; found = 1; exit }
        { text = text substr($0, indent) "\n" }
        END { if (!found) print "false" }' "$manual/$1"
}

block() { eval "$(text_of "$@")"; }

soon() {
    for _ in {1..120}; do "$@" && return; sleep 1; done
    return 1
}

# exits STATUS COMMAND...
exits() {
    local status=0
    "${@:2}" || status=$?
    ((status == $1))
}
