# Additions to journal/gentle-copying.md

*The share and the pace described here were replaced: see [governor.md](governor.md).*

