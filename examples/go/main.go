// A service in Go, on the C library.
//
//	CGO_CFLAGS=-I$PWD/../../crates/c/include CGO_LDFLAGS=-L$PWD/../../target/release go build -o shout main.go
//	LD_LIBRARY_PATH=../../target/release ./shout attach.sock
package main

/*
#cgo LDFLAGS: -loncue_c
#include <stdlib.h>
#include "oncue.h"

extern void loud(void *, oncue_request *);
*/
import "C"

import (
	"bytes"
	"log"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"unsafe"
)

var reads = map[string]C.oncue_handler{"loud": C.oncue_handler(C.loud)}

//export loud
func loud(_ unsafe.Pointer, request *C.oncue_request) {
	body := C.oncue_request_body(request)
	answer := bytes.ToUpper(C.GoBytes(body.data, C.int(body.size)))
	data := C.CBytes(answer)
	defer C.free(data)
	C.oncue_respond(request, C.oncue_bytes{data: data, size: C.size_t(len(answer))})
}

func check(result C.int) {
	if result != 0 {
		log.Fatal(C.GoString(C.oncue_error()))
	}
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: shout SOCKET")
	}
	// Each thread has its own oncue_error.
	runtime.LockOSThread()
	name := C.CString("shout")
	service := C.oncue_service_new(name, C.CString(os.Args[1]))
	for method, handler := range reads {
		check(C.oncue_service_handle(service, C.oncue_method_read(name, C.CString(method)), handler, nil))
	}

	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	go func() {
		<-stop
		C.oncue_service_stop(service)
	}()
	check(C.oncue_service_run(service))
}
