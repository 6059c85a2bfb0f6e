// Methods that the test adds to examples/go.
package main

/*
#include "oncue.h"

extern void collect(void *, oncue_request *);
extern void hang(void *, oncue_request *);
*/
import "C"

import (
	"os"
	"runtime"
	"unsafe"
)

func init() {
	runtime.GOMAXPROCS(3)
	reads["collect"] = C.oncue_handler(C.collect)
	reads["hang"] = C.oncue_handler(C.hang)
}

// Only Go's own SIGURG handler can stop this, so without that no collection would ever end.
func spin() {
	for {
	}
}

func collectGarbage() {
	for round := 0; round < 10; round++ {
		runtime.GC()
	}
}

//export collect
func collect(_ unsafe.Pointer, request *C.oncue_request) {
	go spin()
	go func() {
		collectGarbage()
		C.oncue_respond(request, C.oncue_request_body(request))
	}()
}

// The request names a file, which is made once garbage has been collected beside this handler.
//
//export hang
func hang(_ unsafe.Pointer, request *C.oncue_request) {
	body := C.oncue_request_body(request)
	mark := string(C.GoBytes(body.data, C.int(body.size)))
	go func() {
		collectGarbage()
		os.WriteFile(mark, nil, 0o600)
	}()
	spin()
}
