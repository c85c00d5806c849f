# A guest needed DNS to find its next voter

**Found by** a model, from the code. A guest remembered only the addresses of voters that it had dialled, which is usually one. If that died while DNS was down, the guest served nothing.

**Fix.** At its start and under each new roster, a guest looks up every voter's name, eight at a time, and saves the answers in `data/addresses`. No answer erases the address that has worked.

**Tests.** `guest_needs_dns_for_its_next_voter` in `tests/open`, and `a_voter_that_was_never_dialled_is_reached_without_dns`.

**Cost.** One lookup for each named voter, at each start and change.

`a_voter_that_was_never_dialled_is_reached_without_dns` fails when the early lookups are taken out.
