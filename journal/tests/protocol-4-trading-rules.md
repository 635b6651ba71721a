# Tests that changed with protocol 4's rules of trading

| Test | What changed | Why it is as strict |
|---|---|---|
| `match.TestAStrangerCannotCaptureAnAddressByApprovingItFirst` | The newcomer frees its key before it is paid | It still requires that no order goes to the stranger, and now also that the first payment is refused |
| `compat/test/subaccounts.js`, "lets no other key move its money" | The owner's wallet is no longer required to be refused an order for the subaccount | That is the rule that changed. It still cannot move money, a stranger still cannot trade, and a new case requires its order to end with it |
