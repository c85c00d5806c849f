# A lying gateway took a guest's reports at the correct ones

**Found by** a model tester. The liar sent each correct voter one poll with the guest's nonce, and no call of the guest finished.

**Cause.** A gateway gave each report to the first ask that named its nonce, also from a voter or a retired key, whose polls it never sends.

**Fix.** A report goes only to an ask for which the gateway has sent that poll. That alone still let a listed guest, told the nonce by the liar, take the reports. So a report that the gateway made as hub goes to the guest that it was made for, and another hub's goes to all who polled that nonce. A late poll ends up with the gateway as its hub.

**Cost.** None.

**Test.** `a_voter_that_names_a_guests_nonce_does_not_get_its_reports`, `guests_that_name_the_same_nonce_each_get_their_own_tags`
