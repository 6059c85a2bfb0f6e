# Nonces repeat after a restore, off x86-64

**How it showed.** By reading. Two copies of one memory image share their incarnations and numbers, and without `RDRAND` their salts too.
With AEGIS a repeated nonce gives away plaintext and allows forgery.

**Who found it.** The review of `98c567c`.

**Cause.** The salt was the kernel's random bits, and the kernel's generator is in the image.

**Fix.** Those bits now key a SipHash-2-4 of the whole send and its destination, and that is the salt. It needs nothing of the processor.

**Test.** `copies_whose_kernels_repeat_themselves_salt_different_sends_differently`, which gives the same bits twice. No other processor and
no real hypervisor was tried.

**Cost.** Nothing with `RDRAND`. Without it, every byte that is sent is hashed once more; not measured.
