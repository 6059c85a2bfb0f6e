# One controller of overload

[The control loop](../docs/control.md) says how it works.
