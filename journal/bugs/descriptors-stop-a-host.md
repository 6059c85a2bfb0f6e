# A descriptor set panicked or stopped a host

**How it showed.** A set with a space in a method's name, or a name of 70 KB, panicked `oncue host`. A sound set whose `.proto` file had a comment in Windows-1252 was refused.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Names went unchecked into `Uri::from_static`. And the whole set was decoded, with its comments as UTF-8.

**Fix.** A schema decodes only the services and their methods, and refuses a name that no compiler writes. `prost-types` is no longer needed.

**Test.** `comments_may_be_in_any_encoding`, `a_method_whose_name_no_path_can_hold_is_refused`.

**Cost.** None.
