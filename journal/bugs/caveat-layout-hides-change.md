# Two different caveats had the same layout

State: fixed.

**Found by.** An independent tester (a model), who tried to alter one team's permission with another team's key.

**How it showed.** A team changed `-(account.debt) > -5.0` to `(-account).debt > -5.0`. The write was accepted, and another team's checks through that caveat began to fail. DiffSchema and `pemba schema plan` used the same comparison.

**Cause.** Caveats were compared by their standard layout, and CEL leaves out the parentheses round a unary operator before a field, an index or a method.

**Fix.** `SameExpression` compares the parsed trees too, for all three. `TestACaveatIsComparedByMoreThanItsLayout` failed without it.

**Cost.** Regrouping a chain of `&&` or `||` now counts as a change.

**The layout** that ReflectSchema and traces show has since got those parentheses too (`condition/layout.go`). `TestALayoutKeepsTheParenthesesThatMatter` fails without that.
