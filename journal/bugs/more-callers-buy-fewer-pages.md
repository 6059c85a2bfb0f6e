# More callers buy fewer whole pages

**How it showed.** On one simulated core, 16 callers that wait for their pages and try again at once get 85% of the whole pages that 4 do. On real CPUs that were starved, they got under a third.

**Who found it.** The author of [the one controller](../one-controller.md).

**Cause.** A page's own burst counts as a queue, so the cutoff keeps a fifth of the core free to work it off. On starved CPUs a page also takes [over half of its timeout](few-large-pages-are-whole-in-an-overload.md).

**Fix.** [The loop's times grow with the work of a page](../levels.md), so a few pages that come together are no excess. Before that, keeping only 7% free, and backing off for lost calls, gave 92%, and 152 large pages of 200 in place of 121. But `hot-cpu` at 1.6 then kept 80.6% of its calls in time and not 82.2%, and over 1% of its refusals were late.
Starved real CPUs have not been measured again.

**Test.** `more_callers_never_buy_fewer_whole_pages_although_they_try_again_at_once`.
