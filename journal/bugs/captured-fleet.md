# One liar made public sites take themselves for hidden, and itself for their only relay

**Found by** a model tester, with real nodes and a liar that it had patched.

**How it showed.** The three correct sites of four, all public, lost each other for a minute. The liar promised to dial them, and never did. After the heal they sent everything through it,
and while it [sat on their messages](sitting-relay.md), updates failed for 240 s.

**Cause.** One promise is enough for the verdict "hidden". What could have undone the verdict then followed from it. A hidden node asked only public members to dial it, and only the liar called itself public.
It tried the direct way only once the relay gave no echo. And it knocked at none that the liar listed as hidden, so a really hidden site never learnt of a second public one.

**Fix.** A slow relay is raced against the direct way too. While a hidden node knows of f public members or fewer, all of which may lie, it also asks one of the rest to dial it, and knocks at three of those listed as hidden.

**Not built.** Asking for f+1 promises would leave a hidden site with no verdict wherever f or fewer are public, which is a supported fleet. So a liar can still cause the wrong verdict, but cannot keep it up.

**Tests.** In `crates/sim/tests/nat/lies.rs`: the two `sites_that_a_liar_has_made_hidden_…`, and `a_liar_that_lists_a_public_site_as_hidden_does_not_keep_it_unknown`.

**Cost.** Where f or fewer are public, a hidden site tries one more peer every 10 s and three more every 18 s, mostly in vain.
