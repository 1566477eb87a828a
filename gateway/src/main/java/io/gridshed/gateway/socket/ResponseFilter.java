package io.gridshed.gateway.socket;

/** The classic BPF program with which Linux selects a socket of a shared port. It needs no privilege. See socket(7). */
final class ResponseFilter {
    /** Of {@code struct sock_fprog}. */
    static final int HEADER_SIZE = 16;

    private static final int INSTRUCTION_SIZE = 8;
    private static final int LOAD_WORD = 0x20;
    private static final int LOAD_BYTE = 0x30;
    private static final int MODULO = 0x94;
    private static final int ADD = 0x04;
    private static final int JUMP_IF_AT_LEAST = 0x35;
    private static final int COPY_TO_INDEX = 0x07;
    private static final int COPY_FROM_INDEX = 0x87;
    private static final int RETURN_ACCUMULATOR = 0x16;
    private static final int RANDOM_NUMBER_OFFSET = -0x1000 + 56;
    private static final int COAP_CODE_OFFSET = 1;
    private static final int MIN_RESPONSE_CODE = 0x40;

    /** @param skipCountIfFalse the instructions that a jump skips unless its condition holds */
    private record Instruction(int opcode, int operand, int skipCountIfFalse) {}

    private ResponseFilter() {}

    /** A request goes to a random one of the first {@code socketCount} sockets, and a response to one of as many after them. */
    static NativeBuffer createProgram(int socketCount) {
        Instruction[] instructions = {
            new Instruction(LOAD_WORD, RANDOM_NUMBER_OFFSET, 0),
            new Instruction(MODULO, socketCount, 0),
            new Instruction(COPY_TO_INDEX, 0, 0),
            new Instruction(LOAD_BYTE, COAP_CODE_OFFSET, 0),
            new Instruction(JUMP_IF_AT_LEAST, MIN_RESPONSE_CODE, 3),
            new Instruction(COPY_FROM_INDEX, 0, 0),
            new Instruction(ADD, socketCount, 0),
            new Instruction(RETURN_ACCUMULATOR, 0, 0),
            new Instruction(COPY_FROM_INDEX, 0, 0),
            new Instruction(RETURN_ACCUMULATOR, 0, 0)
        };
        var program = new NativeBuffer(HEADER_SIZE + INSTRUCTION_SIZE * instructions.length);
        program.hostOrder.putShort(0, (short) instructions.length).putLong(Long.BYTES, program.getPointer(HEADER_SIZE));
        int offset = HEADER_SIZE;
        for (Instruction instruction : instructions) {
            program.hostOrder
                    .putShort(offset, (short) instruction.opcode())
                    .put(offset + 3, (byte) instruction.skipCountIfFalse())
                    .putInt(offset + 4, instruction.operand());
            offset += INSTRUCTION_SIZE;
        }
        return program;
    }
}
