# Bug 1612: a few liars could decide the bridge's polls

**Status: fixed.** Two leads from the bridge's tests, found by reading and then shown by tests.

**Cause.** `HasCredited` took the majority of seven, which liars win now and then. And any one answer made a poll, so in a halt, when honest validators refuse, one liar's total could make the program lock.

**Fix.** A small poll counts only if the first validator, the custodian's own, has answered, and for `HasCredited` only if all agree. Otherwise all are asked, and the first or half of them must answer.

**No bug.** With two `validators`, one liar is half of them. The program takes the greater total, so he can cause a lock and can hide no theft. To take the lesser would be worse. The guide says to list all.

**Cost.** While the first validator is down, or a liar is drawn, each such question is put to all. A program or a command that reaches neither its first validator nor half of them gets no answer.

**Tests.** `TestAMinorityOfLiarsNeverDecidesWhetherADepositIsCredited`, `TestALiarThatAloneAnswersInAHaltIsNotBelieved`.
