# The fleet's benchmark, on two machines whose sites have been retired.
install -D /usr/bin/stillframe target/release/stillframe
eval "$(text_of docs/dev/benchmarking.md 'dist/kit copy' | sed 's/site-a/site-18/; s/site-b/site-36/')"
