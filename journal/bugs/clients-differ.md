# The two clients judged errors and URLs differently

**Found by** a model tester.

**How it showed.** By reading. Only Python told that `stale_ticket` is worth another call. Only Rust took `HOST:PORT`, and refused a URL with `/v1`, a query or a password.

**Cause.** Each had its own cases.

**Fix.** Rust's `Error::is_unavailable` is true where Python raises `Unavailable`. Python reads URLs as Rust does.

**Test.** Both read `tests/fixtures/clients.json`: `errors_and_urls_are_judged_as_in_python`, `test_errors_and_urls_are_judged_as_in_rust`.

**Cost.** None.
