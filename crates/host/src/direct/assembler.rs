//! The few BPF instructions that [`program`](super::program) uses, and forward jumps to labels.

use std::os::fd::{AsRawFd, OwnedFd};

use crate::os::bpf::Instruction;

/// 0 takes results, 1 to 5 are arguments, 6 to 9 survive calls, and 10 is the top of the stack.
pub(super) type Register = u8;

/// The size of a load or a store, as its bits in the opcode.
#[derive(Clone, Copy)]
pub(super) enum Width {
    Word = 0x00,
    Half = 0x08,
    Byte = 0x10,
    Double = 0x18,
}

/// The opcodes of jumps that compare a register with a constant.
#[derive(Clone, Copy)]
pub(super) enum If {
    Always = 0x05,
    Equal = 0x15,
    /// Compares the low 32 bits only.
    WordEqual = 0x16,
    Above = 0x25,
    HasAnyBit = 0x45,
    Unequal = 0x55,
    /// Likewise.
    WordUnequal = 0x56,
    Below = 0xa5,
}

/// The opcodes of 64-bit arithmetic with a constant.
#[derive(Clone, Copy)]
pub(super) enum Operation {
    Add = 0x07,
    Remainder = 0x97,
    Set = 0xb7,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Label(usize);

#[derive(Default)]
pub(super) struct Assembler {
    instructions: Vec<Instruction>,
    labels: usize,
    /// Jumps whose label has not been placed yet.
    open_jumps: Vec<(usize, Label)>,
}

impl Assembler {
    pub(super) fn label(&mut self) -> Label {
        self.labels += 1;
        Label(self.labels)
    }

    pub(super) fn place(&mut self, label: Label) {
        let here = self.instructions.len();
        for (jump, _) in self.open_jumps.extract_if(.., |(_, target)| *target == label) {
            self.instructions[jump].offset = (here - jump - 1) as i16;
        }
    }

    pub(super) fn jump(&mut self, label: Label, register: Register, test: If, value: i32) {
        self.open_jumps.push((self.instructions.len(), label));
        self.emit(test as u8, register, 0, 0, value);
    }

    pub(super) fn compute(&mut self, register: Register, operation: Operation, value: i32) {
        self.emit(operation as u8, register, 0, 0, value);
    }

    /// Sets `to` to `from` plus `value`.
    pub(super) fn copy(&mut self, to: Register, from: Register, value: i32) {
        self.emit(0xbf, to, from, 0, 0);
        if value != 0 {
            self.compute(to, Operation::Add, value);
        }
    }

    pub(super) fn load(&mut self, to: Register, width: Width, (base, offset): (Register, i16)) {
        self.emit(0x61 | width as u8, to, base, offset, 0);
    }

    pub(super) fn store(&mut self, (base, offset): (Register, i16), width: Width, from: Register) {
        self.emit(0x63 | width as u8, base, from, offset, 0);
    }

    /// Loads a big-endian field of the frame in register 6 into register 0.
    pub(super) fn load_from_frame(&mut self, width: Width, offset: usize) {
        self.emit(0x20 | width as u8, 0, 0, 0, offset as i32);
    }

    pub(super) fn load_map(&mut self, to: Register, map: &OwnedFd) {
        self.emit(0x18, to, 1, 0, map.as_raw_fd());
        self.emit(0, 0, 0, 0, 0);
    }

    /// Loads the value of a map that holds one word.
    pub(super) fn load_word_map(&mut self, to: Register, map: &OwnedFd) {
        self.emit(0x18, to, 2, 0, map.as_raw_fd());
        self.emit(0, 0, 0, 0, 0);
        self.load(to, Width::Word, (to, 0));
    }

    pub(super) fn call(&mut self, function: i32) {
        self.emit(0x85, 0, 0, 0, function);
    }

    pub(super) fn exit(&mut self, result: i32) {
        self.compute(0, Operation::Set, result);
        self.emit(0x95, 0, 0, 0, 0);
    }

    pub(super) fn finish(self) -> Vec<Instruction> {
        assert!(self.open_jumps.is_empty(), "a label was never placed");
        self.instructions
    }

    fn emit(&mut self, code: u8, to: Register, from: Register, offset: i16, value: i32) {
        let registers =
            if cfg!(target_endian = "little") { from << 4 | to } else { to << 4 | from };
        self.instructions.push(Instruction { code, registers, offset, value });
    }
}
