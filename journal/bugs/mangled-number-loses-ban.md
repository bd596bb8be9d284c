# Ids that a spreadsheet or pandas had rewritten were imported as other users

State: fixed.

Found by an independent tester (a model), working on imported files.

**How it showed.** A ban on `100000123456789` arrived as `1E+14`, and under extended ids one on `12345` as `12345.0`. Both imported, and banned nobody.

**Cause.** The only guard was in the syntax of ids, and needed both a point and an exponent.

**Fix.** A table refuses an id in either form. The syntax of ids is unchanged, since such ids may be stored, and backups must restore them. So zed's text and JSON's strings take them.

We ran pandas and Gnumeric on numeric ids:

| They wrote | The import |
|---|---|
| `12345.0`, `1e+16`, `1E+14`, `1E-09` | Now refuses it |
| `12345,0`, `1.235E+18`, and any fraction in JSON Lines | Refused it already |
| `7` for `007`, `12000` for `12e3`, `TRUE` for `true`, `1/2/2027` for `1/2` | Cannot tell it from a real id. The manual says to keep the column as text |
| `nan` for a missing id, after `astype(str)` | Takes it. It is also a person's name, which a large export is likely to have |

**Cost.** A table with a real id such as `2.0` must be converted to another form.

**Test.** `TestATableHasNoIDThatWasRewrittenAsAFraction`.
