# Five checks failed by chance

CI found the first, and repeated runs on a busy machine the next three. None was a fault of the product.

| Check | Cause | Fix |
|---|---|---|
| `an_outsider_neither_hears_nor_is_heard` | It let go of a port and bound it again, and another test took the port in between | A restarted end keeps its socket, and each end has a loopback address of its own |
| The audit's `beyond_f`, which must show a lost update | The checker called a loss `backward` if a view had shown a later seq than the last acknowledgment. With that in all four slots, it reported no `lost` | It now compares with the acknowledgments too. The record that failed gives 22 of each |
| `.ci/checks/networks` | It removed its folder while nodes still wrote there | The folder goes after their namespace has ended |
| `test_an_agent_that_has_been_replaced_stops` | Since [tickets](late-update-undoes-newer.md), an opening that a running agent's update overtakes gets `stale_ticket`. The test sent just one | It begins again on that code alone, as the API's manual says. Its assertions are the same |
| `a_running_node_names_a_member_of_another_version_until_it_is_upgraded` (by reading) | It reserved TCP ports, and a node needs the same for UDP | It takes ports below those that the kernel hands out |
| The benchmark's check | At a load average of 200, updates took half a second, and so many overlapped that Porcupine ran out of time. The project's own checker passed the record. Leaving out the failed updates that no scan showed did not help | It runs alone, after the other steps |

No test's limit or seed changed. The tests run in several steps now, each with the time limit that one had come near, and those with real processes no longer share the machine with the other checks.
