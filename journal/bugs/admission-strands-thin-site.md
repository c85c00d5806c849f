# A light site on a thin line never got past a large change

**Found by** a model tester. At 128 kbit/s, a change of 900 keys needs 3.6 s. After two minutes the site had received 1,962 KB and served nothing.

**Cause.** Only views counted as progress, so a link that was bringing a change of 58 KB seemed silent and was replaced. Each lane and each repeated ask drew all the changes again.

**Fix.** A gateway sends each change once on a connection. The guest hears of every 2 KiB of one, and treats that as it does a view: the link that leads is kept, beside one rival. A write's timeout is for each 16 KiB, and not for the whole message.

**Cost.** The rival can double the time and the bytes.

**Test.** `a_link_that_brings_a_long_change_is_left_to_finish_it`, `a_guest_is_sent_a_change_once_and_need_not_ask`
