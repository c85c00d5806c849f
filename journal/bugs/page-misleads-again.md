# The status page misled in four more ways

**Found by** a model tester.

**How it showed.** An observer's page turned green again after the quorum was lost. It called a value of 1 s at least 16 s old. A search for a region found no light site, and one for Münster opened Munster.

**Cause.** The observer's state was taken before a scan that then waited in vain, for longer than the page waits before it turns red. A value that had changed and changed back passed for one that only had new claims. `init` dropped the regions of light sites. Accents were ignored even where they told two names apart.

**Fix.** The state is taken again after such a scan, and the page waits for it. The least age starts over unless the node has seen every round. The region is kept as a label. A name as it was spelt comes first.

**Test.** The last four in `tests/web/test_page.py`.

**Cost.** None.
