#include <pthread.h>

#include "_cgo_export.h"

size_t get_default_stack_size(void) {
	pthread_attr_t attributes;
	size_t size = 0;
	if (pthread_attr_init(&attributes) == 0) {
		pthread_attr_getstacksize(&attributes, &size);
		pthread_attr_destroy(&attributes);
	}
	return size;
}

static void *start_thread(void *handle) {
	callHandle((uintptr_t)handle);
	return NULL;
}

// Calls the Go function of handle on a new thread that uses stack. Returns 0 or an errno value.
int call_on_stack(void *stack, size_t size, uintptr_t handle) {
	pthread_attr_t attributes;
	pthread_t thread;
	int error = pthread_attr_init(&attributes);
	if (error != 0) {
		return error;
	}
	error = pthread_attr_setstack(&attributes, stack, size);
	if (error == 0) {
		error = pthread_create(&thread, &attributes, start_thread, (void *)handle);
	}
	if (error == 0) {
		error = pthread_join(thread, NULL);
	}
	pthread_attr_destroy(&attributes);
	return error;
}
